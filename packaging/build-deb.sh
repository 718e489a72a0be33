#!/usr/bin/env bash
# Builds a Debian package and prints its path. It needs dpkg-dev and binutils.
# Usage: packaging/build-deb.sh [OUTPUT_DIRECTORY [BINARY]]. Without BINARY, it makes a release build.
set -euo pipefail
umask 022

root=$(cd "$(dirname "$0")/.." && pwd)
target_directory=${CARGO_TARGET_DIR:-$root/target}
output_directory=${1:-$target_directory/debian}
binary=${2:-}
if [ -z "$binary" ]; then
    (cd "$root" && cargo build --release --locked -p mojave --target-dir "$target_directory")
    binary=$target_directory/release/mojave
fi
# Debian sorts `0.2.0~dev` before `0.2.0`.
version=$("$binary" --version | cut -d' ' -f2 | tr - '~')
architecture=$(dpkg --print-architecture)

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
package=$work_directory/debian/mojave

install -D -s -m 0755 "$binary" "$package/usr/bin/mojave"
install -d "$package/lib/systemd/system" "$package/DEBIAN"
for unit in "$root"/packaging/*.service; do
    cat "$unit" "$root/packaging/sandbox.conf" >"$package/lib/systemd/system/${unit##*/}"
done
install -m 0644 -t "$package/lib/systemd/system" "$root"/packaging/*.timer
# These files hold tokens and S3 keys. systemd reads them as root.
for defaults in "$root"/packaging/*.default; do
    path=/etc/default/$(basename "$defaults" .default)
    install -D -m 0640 "$defaults" "$package$path"
    echo "$path" >>"$package/DEBIAN/conffiles"
done
# The manual keeps the paths of the source tree, so that its relative links resolve.
for path in "$root"/{*.md,LICENSE,docs/*.md,docs/images/*,journal/*.md,journal/*/*,packaging/alerts.yml,sdk/test-vectors.json} \
    "$root"/packaging/{container/*,kubernetes/*.yaml,kubernetes/*/*.yaml}; do
    install -D -m 0644 "$path" "$package/usr/share/doc/mojave${path#"$root"}"
done
install -m 0644 -t "$package/usr/share/doc/mojave" "$root/packaging/hosts.example.toml"
install -D -m 0644 -t "$package/usr/share/mojave" "$root/packaging/alerts.yml"
install -D -m 0755 -t "$package/DEBIAN" "$root/packaging/postinst" "$root/packaging/prerm"

# dpkg-shlibdeps insists on a source package's control file.
touch "$work_directory/debian/control"
libraries=$(cd "$work_directory" && dpkg-shlibdeps -O "$package/usr/bin/mojave" | sed 's/^shlibs:Depends=//')
cat >"$package/DEBIAN/control" <<CONTROL
Package: mojave
Version: $version
Architecture: $architecture
Maintainer: ${DEBFULLNAME:-The mojave authors} <${DEBEMAIL:-mojave@localhost}>
Installed-Size: $(du -sk --exclude=DEBIAN "$package" | cut -f1)
Depends: $libraries, ca-certificates, passwd
Section: net
Priority: optional
Description: sharded asynchronous BFT ledger for payments and tickets
 The validator, the client commands and the local test network, in one binary.
CONTROL

mkdir -p "$output_directory"
output=$output_directory/mojave_${version}_$architecture.deb
dpkg-deb --root-owner-group --build "$package" "$output" >&2
echo "$output"
