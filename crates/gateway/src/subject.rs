//! Every response of the API names its network and its call, so that a caller can detect a misdirected one.

use axum::http::Uri;
use axum::http::uri::PathAndQuery;
use utoipa::ToSchema;
use utoipa::openapi::path::Operation;
use utoipa::openapi::{AllOfBuilder, ObjectBuilder, Ref, RefOr};

use crate::text::Digest;

/// What a response is about. Discard the response unless both fields are as you expect.
#[derive(ToSchema)]
pub struct Subject {
    network_id: Digest,
    /// The path and query of the call.
    #[schema(value_type = String)]
    target: PathAndQuery,
}

/// The extension of a response whose handler has added the subject.
#[derive(Clone)]
pub struct HasSubject;

impl Subject {
    /// Returns an opening brace, the member `subject` and a comma, with capacity for `rest_size` further bytes.
    pub fn start_object(&self, rest_size: usize) -> Vec<u8> {
        let mut json = Vec::with_capacity(256 + self.target.as_str().len() + rest_size);
        json.extend_from_slice(br#"{"subject":{"network_id":""#);
        json.extend_from_slice(const_hex::Buffer::<32>::new().format(&self.network_id.0.0).as_bytes());
        json.extend_from_slice(br#"","target":"#);
        serde_json::to_writer(&mut json, self.target.as_str()).expect("writing to a vector cannot fail");
        json.extend_from_slice(b"},");
        json
    }

    pub fn for_api_call(network_id: mojave_crypto::Digest, uri: &Uri) -> Option<Self> {
        let target = uri.path_and_query().filter(|target| target.path().starts_with("/v1/"))?;
        Some(Self { network_id: Digest(network_id), target: target.clone() })
    }

    /// Returns `json` with the member `subject`, if it is an object with members.
    pub fn add_to_object(&self, json: &[u8]) -> Option<Vec<u8>> {
        let members = json.strip_prefix(b"{").filter(|members| members.starts_with(b"\""))?;
        let mut object = self.start_object(members.len());
        object.extend_from_slice(members);
        Some(object)
    }

    pub fn add_to_response_schemas(operation: &mut Operation) {
        for response in operation.responses.responses.values_mut() {
            let RefOr::T(response) = response else { continue };
            for content in response.content.values_mut() {
                let RefOr::T(content) = content else { continue };
                let member = ObjectBuilder::new()
                    .property("subject", Ref::from_schema_name("Subject"))
                    .required("subject");
                content.schema =
                    content.schema.take().map(|schema| AllOfBuilder::new().item(member).item(schema).into());
            }
        }
    }
}
