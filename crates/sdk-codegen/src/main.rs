//! Rewrites the generated files of both SDKs.

fn main() -> anyhow::Result<()> {
    for file in mojave_sdk_codegen::generate_files()? {
        std::fs::write(&file.path, file.text)?;
        println!("wrote {}", file.path.display());
    }
    Ok(())
}
