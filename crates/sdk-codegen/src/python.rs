//! Renders dataclasses, from whose annotations `_codec.py` derives the encoding.

use crate::schema::{Definition, Field, Schema, Shape, Type};

const OPERATIONS_PREAMBLE: &str = r#""""What a request can do. Field and union order define the signed bytes (docs/wire-format.md)."""

from dataclasses import dataclass, field
from typing import Annotated, Literal

from ._codec import build_hex_codec, build_integer_codec, build_tagged_option_codec

U8 = Annotated[int, build_integer_codec(1)]
U16 = Annotated[int, build_integer_codec(2)]
U32 = Annotated[int, build_integer_codec(4)]
U64 = Annotated[int, build_integer_codec(8)]
I64 = Annotated[int, build_integer_codec(8, signed=True)]"#;

const WIRE_PREAMBLE: &str = r#""""The layout of genesis, certificates and entries (docs/wire-format.md)."""

from dataclasses import dataclass, field
from typing import Annotated, Literal

from ._codec import build_hex_codec, build_tagged_option_codec
from .operations import *"#;

/// The fields that a constructor may omit besides options, and their defaults.
const FIELD_DEFAULTS: [(&str, &str); 7] = [
    ("allows_partial", "False"),
    ("blocks_transfers", "False"),
    ("blocks_purchases", "False"),
    ("blocks_listings", "False"),
    ("blocks_issuing", "False"),
    ("opens_at_ms", "0"),
    ("premium", "0"),
];

fn build_class_name(union_name: &str, variant_name: &str) -> String {
    match union_name {
        "Operation" => variant_name.to_owned(),
        "CartLeg" => format!("{variant_name}Leg"),
        "AccountAction" => format!("{variant_name}Action"),
        "SeatChoice" => format!("{variant_name}Seats"),
        _ => format!("{variant_name}{union_name}"),
    }
}

fn render_type(value_type: &Type) -> String {
    match value_type {
        Type::Integer(name) => name.to_uppercase(),
        Type::Bool => "bool".to_owned(),
        Type::String => "str".to_owned(),
        Type::Bytes(length) => format!("Annotated[str, build_hex_codec({length})]"),
        Type::Option(inner) => format!("{} | None", render_type(inner)),
        Type::TaggedOption(inner) => {
            format!(
                "Annotated[{0} | None, build_tagged_option_codec(REFERENCE_TAG, {0})]",
                render_type(inner)
            )
        }
        Type::List(item) => format!("list[{}]", render_type(item)),
        Type::Named(name) => name.clone(),
    }
}

fn render_docstring(documentation: &str, indent: &str) -> String {
    let text = documentation.replace('\\', r"\\").replace('"', r#"\""#);
    if text.is_empty() { text } else { format!("\n{indent}\"\"\"{text}\"\"\"") }
}

fn find_default(field: &Field) -> Option<&'static str> {
    let listed =
        FIELD_DEFAULTS.into_iter().find_map(|(name, default)| (name == field.name).then_some(default));
    matches!(field.value_type, Type::Option(_)).then_some("None").or(listed)
}

fn render_class(name: &str, documentation: &str, fields: &[Field]) -> String {
    let mut body = render_docstring(documentation, "    ");
    for (index, field) in fields.iter().enumerate() {
        body += &format!("\n    {}: {}", field.name, render_type(&field.value_type));
        // Python allows no field without a default after one with a default.
        if matches!(field.value_type, Type::TaggedOption(_)) {
            body += " = field(default=None, kw_only=True)";
        } else if let Some(defaults) = fields[index..].iter().map(find_default).collect::<Option<Vec<_>>>() {
            body += &format!(" = {}", defaults[0]);
        }
        body += &render_docstring(&field.documentation, "    ");
    }
    let body = if body.is_empty() { "\n    pass" } else { &body };
    format!("@dataclass(frozen=True, slots=True)\nclass {name}:{body}")
}

fn render_definition(Definition { name, documentation, shape }: &Definition) -> Vec<String> {
    let render_alias = |value: String| format!("{name} = {value}{}", render_docstring(documentation, ""));
    match shape {
        Shape::Alias(inner) => vec![render_alias(render_type(inner))],
        Shape::Struct { fields, .. } => vec![render_class(name, documentation, fields)],
        Shape::Codes(codes) => vec![render_alias(format!("Literal{codes:#?}"))],
        Shape::Union(variants) => {
            let names: Vec<_> =
                variants.iter().map(|variant| build_class_name(name, &variant.name)).collect();
            let classes = (names.iter().zip(variants))
                .map(|(name, variant)| render_class(name, &variant.documentation, &variant.fields));
            classes.chain([render_alias(format!("(\n    {}\n)", names.join("\n    | ")))]).collect()
        }
    }
}

fn render_module(preamble: String, definitions: &[Definition]) -> String {
    let parts = [preamble].into_iter().chain(definitions.iter().flat_map(render_definition));
    parts.collect::<Vec<_>>().join("\n\n\n")
}

pub fn render_operations(schema: &Schema) -> String {
    let constants: String =
        schema.constants.iter().map(|(name, value)| format!("\n{name} = {value}")).collect();
    render_module(format!("{OPERATIONS_PREAMBLE}\n{constants}"), &schema.public)
}

pub fn render_wire(schema: &Schema) -> String {
    render_module(WIRE_PREAMBLE.to_owned(), &schema.internal)
}
