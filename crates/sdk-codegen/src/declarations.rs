//! Reads type declarations from Rust source. Anything whose encoding is not the derived one is an error.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use heck::ToSnakeCase;
use syn::parse::ParseStream;
use syn::{Attribute, Expr, ExprLit, Fields, GenericArgument, Item, Lit, Meta, PathArguments};

use crate::schema::{Definition, Field, Schema, Shape, Type, Variant};

const INTEGER_TYPES: [&str; 5] = ["u8", "u16", "u32", "u64", "i64"];
/// The SDKs show the fields of these types in the struct that contains them.
const FLATTENED_TYPES: [&str; 1] = ["RequestKey"];
/// Their encoding is written by hand. It is the derived one, except that `reference` is a [`Type::TaggedOption`].
const TYPES_WITH_REFERENCE: [&str; 2] = ["Request", "Entry"];
/// The struct or variant, the field's name or index in Rust, and its name in the SDKs.
const FIELD_NAMES: [(&str, &str, &str); 5] = [
    ("SeatChoice::Held", "0", "numbers"),
    ("RequestKey", "account", "sender"),
    ("RequestKey", "id", "request_id"),
    ("SeatChoice::Named", "0", "numbers"),
    ("SeatChoice::Any", "0", "count"),
];

enum Declaration {
    Alias(syn::Type),
    Struct(Fields),
    Enum(Vec<syn::Variant>),
    Constant(Expr),
}

/// A name can be declared in several modules, which is an error only if the schema uses it.
#[derive(Default)]
pub struct Declarations(BTreeMap<String, Vec<(Vec<Attribute>, Declaration)>>);

fn join_documentation(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(pair) if pair.path.is_ident("doc") => match &pair.value {
            Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value().trim().to_owned()),
            _ => None,
        },
        _ => None,
    });
    lines.collect::<Vec<_>>().join(" ")
}

/// Returns the arguments of every attribute `#[name(...)]`.
fn join_arguments(attributes: &[Attribute], name: &str) -> String {
    let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.filter(|list| list.path.is_ident(name)).map(|list| list.tokens.to_string()).collect()
}

fn parse_integer(expression: &Expr) -> Result<u64> {
    match expression {
        Expr::Lit(ExprLit { lit: Lit::Int(integer), .. }) => Ok(integer.base10_parse()?),
        _ => bail!("expected an integer literal"),
    }
}

/// Parses the `Name(integer)` of a macro that defines a newtype. A `Name` alone wraps a `u64`.
fn parse_newtype_macro(input: ParseStream<'_>) -> syn::Result<(syn::Ident, Vec<Attribute>, Declaration)> {
    let syn::Variant { ident, attrs, fields, .. } = input.parse()?;
    let inner = fields.into_iter().next().map_or_else(|| syn::parse_str("u64"), |field| Ok(field.ty))?;
    Ok((ident, attrs, Declaration::Alias(inner)))
}

impl Declarations {
    pub fn read_directory(&mut self, directory: &Path) -> Result<()> {
        for entry in std::fs::read_dir(directory)? {
            let path = entry?.path();
            if path.is_dir() {
                self.read_directory(&path)?;
            } else if path.extension().is_some_and(|extension| extension == "rs") {
                let source = std::fs::read_to_string(&path)?;
                self.add_source(&source).with_context(|| format!("cannot parse {}", path.display()))?;
            }
        }
        Ok(())
    }

    fn add_source(&mut self, source: &str) -> Result<()> {
        for item in syn::parse_file(source)?.items {
            let (name, attributes, declaration) = match item {
                Item::Type(item) => (item.ident, item.attrs, Declaration::Alias(*item.ty)),
                Item::Struct(item) => (item.ident, item.attrs, Declaration::Struct(item.fields)),
                Item::Enum(item) => {
                    (item.ident, item.attrs, Declaration::Enum(item.variants.into_iter().collect()))
                }
                Item::Const(item) => (item.ident, item.attrs, Declaration::Constant(*item.expr)),
                Item::Macro(item)
                    if item
                        .mac
                        .path
                        .get_ident()
                        .is_some_and(|name| name.to_string().starts_with("define_")) =>
                {
                    let Ok(newtype) = item.mac.parse_body_with(parse_newtype_macro) else { continue };
                    newtype
                }
                _ => continue,
            };
            self.0.entry(name.to_string()).or_default().push((attributes, declaration));
        }
        Ok(())
    }

    fn find_declaration(&self, name: &str) -> Result<&(Vec<Attribute>, Declaration)> {
        match self.0.get(name).map_or(&[][..], Vec::as_slice) {
            [declaration] => Ok(declaration),
            declarations => bail!("{name} must have 1 declaration, got {}", declarations.len()),
        }
    }

    pub fn build_schema(&self, public: &[&str], internal: &[&str], constants: &[&str]) -> Result<Schema> {
        let mut builder = SchemaBuilder { declarations: self, definitions: Vec::new() };
        public.iter().try_for_each(|name| builder.add_definition(name))?;
        let public_count = builder.definitions.len();
        internal.iter().try_for_each(|name| builder.add_definition(name))?;
        let internal = builder.definitions.split_off(public_count);
        let constants = constants.iter().map(|name| match self.find_declaration(name)? {
            (_, Declaration::Constant(value)) => Ok((name.to_string(), parse_integer(value)?)),
            _ => bail!("{name} is not a constant"),
        });
        Ok(Schema { constants: constants.collect::<Result<_>>()?, public: builder.definitions, internal })
    }
}

struct SchemaBuilder<'a> {
    declarations: &'a Declarations,
    definitions: Vec<Definition>,
}

impl SchemaBuilder<'_> {
    fn add_definition(&mut self, name: &str) -> Result<()> {
        if self.definitions.iter().all(|definition| definition.name != name) {
            let (attributes, declaration) = self.declarations.find_declaration(name)?;
            let is_derived = join_arguments(attributes, "derive").contains("BorshSerialize")
                && join_arguments(attributes, "borsh").is_empty();
            ensure!(
                is_derived
                    || TYPES_WITH_REFERENCE.contains(&name)
                    || matches!(declaration, Declaration::Alias(_)),
                "{name} must derive BorshSerialize without options"
            );
            let shape = self.convert_shape(name, declaration).with_context(|| format!("in {name}"))?;
            let documentation = join_documentation(attributes);
            self.definitions.push(Definition { name: name.to_owned(), documentation, shape });
        }
        Ok(())
    }

    fn convert_shape(&mut self, name: &str, declaration: &Declaration) -> Result<Shape> {
        Ok(match declaration {
            Declaration::Alias(inner) => Shape::Alias(self.convert_type(inner)?),
            Declaration::Struct(Fields::Unnamed(fields)) if fields.unnamed.len() == 1 => {
                Shape::Alias(self.convert_type(&fields.unnamed[0].ty)?)
            }
            Declaration::Struct(fields) => {
                let (skipped, encoded): (Vec<_>, Vec<_>) =
                    fields.iter().partition(|field| join_arguments(&field.attrs, "borsh") == "skip");
                Shape::Struct {
                    fields: self.convert_fields(name, encoded)?,
                    unencoded_names: skipped
                        .iter()
                        .flat_map(|field| &field.ident)
                        .map(syn::Ident::to_string)
                        .collect(),
                }
            }
            Declaration::Enum(variants) if variants.iter().all(|variant| variant.fields.is_empty()) => {
                Shape::Codes(
                    variants.iter().map(|variant| variant.ident.to_string().to_snake_case()).collect(),
                )
            }
            Declaration::Enum(variants) => {
                let variants = variants.iter().map(|variant| {
                    Ok(Variant {
                        name: variant.ident.to_string(),
                        documentation: join_documentation(&variant.attrs),
                        fields: self
                            .convert_fields(&format!("{name}::{}", variant.ident), &variant.fields)?,
                    })
                });
                Shape::Union(variants.collect::<Result<_>>()?)
            }
            Declaration::Constant(_) => bail!("expected a type, got a constant"),
        })
    }

    fn convert_fields<'f>(
        &mut self,
        owner: &str,
        fields: impl IntoIterator<Item = &'f syn::Field>,
    ) -> Result<Vec<Field>> {
        let mut converted = Vec::new();
        for (index, field) in fields.into_iter().enumerate() {
            let rust_name = field.ident.as_ref().map_or_else(|| index.to_string(), syn::Ident::to_string);
            let options = join_arguments(&field.attrs, "borsh");
            ensure!(options.is_empty(), "field {rust_name} has the unsupported attribute borsh({options})");
            let is_field_type =
                |name: &&str| matches!(&field.ty, syn::Type::Path(path) if path.path.is_ident(name));
            if let Some(name) = FLATTENED_TYPES.into_iter().find(is_field_type)
                && let (_, Declaration::Struct(inner_fields)) = self.declarations.find_declaration(name)?
            {
                converted.extend(self.convert_fields(name, inner_fields)?);
                continue;
            }
            let name = match FIELD_NAMES.iter().find(|names| (names.0, names.1) == (owner, &rust_name)) {
                Some(names) => names.2.to_owned(),
                None if field.ident.is_some() => rust_name,
                None if index == 0 => "value".to_owned(),
                None => format!("value_{index}"),
            };
            let documentation = join_documentation(&field.attrs);
            let value_type = match self.convert_type(&field.ty)? {
                Type::Option(inner) if name == "reference" && TYPES_WITH_REFERENCE.contains(&owner) => {
                    Type::TaggedOption(inner)
                }
                value_type => value_type,
            };
            converted.push(Field { name, documentation, value_type });
        }
        Ok(converted)
    }

    fn convert_type(&mut self, rust_type: &syn::Type) -> Result<Type> {
        let segment = match rust_type {
            syn::Type::Array(array) if self.convert_type(&array.elem)? == Type::Integer("u8") => {
                return Ok(Type::Bytes(parse_integer(&array.len)?));
            }
            syn::Type::Path(path) => path.path.segments.last().context("a type has an empty path")?,
            _ => bail!("a type must be a name or an array of u8"),
        };
        let name = segment.ident.to_string();
        if let PathArguments::AngleBracketed(generics) = &segment.arguments {
            return match (name.as_str(), generics.args.first()) {
                ("Box" | "Arc", Some(GenericArgument::Type(inner))) => self.convert_type(inner),
                ("Option", Some(GenericArgument::Type(inner))) => {
                    Ok(Type::Option(self.convert_type(inner)?.into()))
                }
                ("Vec", Some(GenericArgument::Type(inner))) => {
                    Ok(Type::List(self.convert_type(inner)?.into()))
                }
                _ => bail!("the generic type {name} is unsupported"),
            };
        }
        Ok(match INTEGER_TYPES.into_iter().find(|integer| *integer == name) {
            Some(integer) => Type::Integer(integer),
            None if name == "bool" => Type::Bool,
            None if name == "String" => Type::String,
            None => {
                self.add_definition(&name)?;
                Type::Named(name)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_that_the_declaration_does_not_show_is_an_error() {
        for (source, expected) in [
            ("struct Root { a: u8 }", "must derive BorshSerialize"),
            (
                "#[derive(BorshSerialize)] #[borsh(use_discriminant = true)] enum Root { A = 4 }",
                "without options",
            ),
            (
                "#[derive(BorshSerialize)] struct Root { #[borsh(serialize_with = \"f\")] a: u8 }",
                "field a has",
            ),
            ("#[derive(BorshSerialize)] struct Root { a: BTreeMap<u8, u8> }", "BTreeMap is unsupported"),
            ("#[derive(BorshSerialize)] struct Root { a: usize }", "usize must have 1 declaration, got 0"),
        ] {
            let mut declarations = Declarations::default();
            declarations.add_source(source).unwrap();
            let error = declarations.build_schema(&["Root"], &[], &[]).err().unwrap();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
