//! Renders the public types, and the layouts as combinators of `codec.ts`.

use heck::{ToLowerCamelCase, ToSnakeCase};

use crate::schema::{Definition, Field, Schema, Shape, Type};

const OPERATIONS_PREAMBLE: &str =
    "/** What a request can do. Fields have the names that the HTTP API and docs/requests.md use. */";

const WIRE_PREAMBLE: &str = r#"/** The layout of requests, genesis, certificates and entries (docs/wire-format.md). */

import * as codec from "./codec.js";
import * as operations from "./operations.js";"#;

/// A public time is a `number`, like `Date.now()`. An internal one may be hashed again, so it stays a `bigint`.
fn is_time(field: &Field) -> bool {
    field.name.ends_with("_ms")
}

fn render_type(value_type: &Type, is_time: bool) -> String {
    match value_type {
        Type::Integer("u64" | "i64") if !is_time => "bigint".to_owned(),
        Type::Integer(_) => "number".to_owned(),
        Type::Bool => "boolean".to_owned(),
        Type::String | Type::Bytes(_) => "string".to_owned(),
        Type::Option(inner) | Type::TaggedOption(inner) => format!("{} | null", render_type(inner, is_time)),
        Type::List(item) => format!("Array<{}>", render_type(item, is_time)),
        Type::Named(name) => name.clone(),
    }
}

fn render_comment(documentation: &str, indent: &str) -> String {
    if documentation.is_empty() { String::new() } else { format!("{indent}/** {documentation} */\n") }
}

fn render_property(field: &Field) -> String {
    let marker = if matches!(field.value_type, Type::Option(_) | Type::TaggedOption(_)) { "?" } else { "" };
    format!("{}{marker}: {}", field.name, render_type(&field.value_type, is_time(field)))
}

fn render_declaration(Definition { name, documentation, shape }: &Definition) -> String {
    let declaration = match shape {
        Shape::Alias(Type::Bytes(length)) => {
            format!("type {name} = string; // {} hexadecimal digits", 2 * length)
        }
        Shape::Alias(inner) => format!("type {name} = {};", render_type(inner, false)),
        Shape::Struct { fields, .. } => {
            let lines = (fields.iter()).map(|field| {
                format!("{}  {};\n", render_comment(&field.documentation, "  "), render_property(field))
            });
            format!("interface {name} {{\n{}}}", lines.collect::<String>())
        }
        Shape::Codes(codes) => format!("type {name} = \"{}\";", codes.join("\" | \"")),
        Shape::Union(variants) => {
            let lines = variants.iter().map(|variant| {
                let properties: String =
                    variant.fields.iter().map(|field| format!("; {}", render_property(field))).collect();
                let comment = render_comment(&variant.documentation, "  ");
                format!("\n{comment}  | {{ type: \"{}\"{properties} }}", variant.name.to_snake_case())
            });
            format!("type {name} ={};", lines.collect::<String>())
        }
    };
    format!("{}export {declaration}", render_comment(documentation, ""))
}

pub fn render_operations(schema: &Schema) -> String {
    let constants = schema.constants.iter().map(|(name, value)| format!("export const {name} = {value};"));
    let parts = constants.chain(schema.public.iter().map(render_declaration));
    [OPERATIONS_PREAMBLE.to_owned()].into_iter().chain(parts).collect::<Vec<_>>().join("\n\n")
}

fn render_codec(value_type: &Type, is_time: bool) -> String {
    match value_type {
        Type::Integer("u64") if is_time => "codec.milliseconds".to_owned(),
        Type::Integer(name) => format!("codec.{name}"),
        Type::Bool => "codec.flag".to_owned(),
        Type::String => "codec.utf8String".to_owned(),
        Type::Bytes(length) => format!("codec.defineHex({length})"),
        Type::Option(inner) => format!("codec.defineOption({})", render_codec(inner, is_time)),
        Type::TaggedOption(inner) => {
            format!("codec.defineTaggedOption(operations.REFERENCE_TAG, {})", render_codec(inner, is_time))
        }
        Type::List(item) => format!("codec.defineList({})", render_codec(item, is_time)),
        Type::Named(name) => name.to_lower_camel_case(),
    }
}

fn render_layout(Definition { name, shape, .. }: &Definition, is_public: bool) -> String {
    let render_field = |field: &Field| {
        format!("{}: {}", field.name, render_codec(&field.value_type, is_public && is_time(field)))
    };
    let value = match shape {
        Shape::Alias(inner) => render_codec(inner, false),
        Shape::Struct { fields, unencoded_names } => {
            let lines: String = fields.iter().map(|field| format!("  {},\n", render_field(field))).collect();
            let rest =
                if unencoded_names.is_empty() { String::new() } else { format!(", {unencoded_names:?}") };
            format!("codec.defineStruct({{\n{lines}}}{rest})")
        }
        Shape::Codes(codes) => {
            format!("codec.defineEnum([\n  \"{}\",\n])", codes.join("\",\n  \""))
        }
        Shape::Union(variants) => {
            let lines = variants.iter().map(|variant| {
                let fields: Vec<_> = variant.fields.iter().map(render_field).collect();
                format!("  {}: {{ {} }},\n", variant.name.to_snake_case(), fields.join(", "))
                    .replace("{  }", "{}")
            });
            format!("codec.defineUnion({{\n{}}})", lines.collect::<String>())
        }
    };
    let annotation = if is_public { format!(": codec.Codec<operations.{name}>") } else { String::new() };
    let constant = name.to_lower_camel_case();
    let layout = format!("export const {constant}{annotation} = {value};");
    if is_public {
        layout
    } else {
        format!("{layout}\nexport type {name} = codec.Decoded<typeof {constant}>;")
    }
}

pub fn render_wire(schema: &Schema) -> String {
    let public = schema.public.iter().map(|definition| render_layout(definition, true));
    let internal = schema.internal.iter().map(|definition| render_layout(definition, false));
    [WIRE_PREAMBLE.to_owned()].into_iter().chain(public).chain(internal).collect::<Vec<_>>().join("\n\n")
}
