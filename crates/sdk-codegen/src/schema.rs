//! The Borsh layout of the types that the SDKs encode, independent of any language.

pub struct Schema {
    pub constants: Vec<(String, u64)>,
    /// Every definition follows those that it refers to.
    pub public: Vec<Definition>,
    pub internal: Vec<Definition>,
}

pub struct Definition {
    pub name: String,
    pub documentation: String,
    pub shape: Shape,
}

pub enum Shape {
    /// A type alias or a newtype.
    Alias(Type),
    /// `unencoded_names` are in the JSON form only.
    Struct {
        fields: Vec<Field>,
        unencoded_names: Vec<String>,
    },
    /// An enum without fields, by its variants' names in snake case.
    Codes(Vec<String>),
    Union(Vec<Variant>),
}

pub struct Variant {
    pub name: String,
    pub documentation: String,
    pub fields: Vec<Field>,
}

pub struct Field {
    pub name: String,
    pub documentation: String,
    pub value_type: Type,
}

#[derive(PartialEq)]
pub enum Type {
    /// Its name in Rust.
    Integer(&'static str),
    Bool,
    String,
    /// A fixed number of bytes, which the SDKs represent in hexadecimal.
    Bytes(u64),
    Option(Box<Type>),
    /// An option that takes no byte if it is absent, and otherwise starts with `REFERENCE_TAG`.
    TaggedOption(Box<Type>),
    List(Box<Type>),
    Named(String),
}
