//! Whose announcements a validator believes.

use mojave_client::load_credential;
use mojave_network::{Endpoint, EndpointConfig, Event, Identity, Limits, Peer};
use mojave_types::archive::{Announcement, ArchiveReply, ArchiveRequest};
use mojave_types::{ClientMessage, Lane, ServerMessage, ValidatorId, decode, encode};

use super::*;

/// Announces the oldest unarchived volume of `validator`, and returns whether that has left the backlog.
fn announce_volume(fixture: &Fixture, validator: ValidatorId, credential_name: Option<&str>) -> bool {
    let identity =
        Identity::Client(credential_name.map(|name| load_credential(fixture.get_path(name)).unwrap()));
    let (network, limits) = (fixture.client.network().clone(), Limits::default());
    let mut endpoint =
        Endpoint::new(EndpointConfig { network, identity, listener: None, emulation: None, limits }).unwrap();
    let mut fetch_roots = |announcement: Option<Announcement>| {
        for request in
            announcement.map(ArchiveRequest::Announce).into_iter().chain([ArchiveRequest::GetBacklog])
        {
            endpoint.send(Peer::Validator(validator), Lane::Data, &encode(&ClientMessage::Archive(request)));
        }
        let mut roots = None;
        wait_until("the backlog arrives", || {
            let mut handle_event = |event: Event<'_>| {
                if let Event::Frame { bytes, .. } = event
                    && let Ok(ServerMessage::Archive(ArchiveReply::Backlog(backlog))) = decode(bytes)
                {
                    roots = Some(backlog.roots);
                }
            };
            endpoint.flush();
            endpoint.poll(Some(Duration::ZERO), &mut handle_event).unwrap();
            roots.is_some()
        });
        roots.unwrap()
    };
    let root = fetch_roots(None)[0];
    !fetch_roots(Some(Announcement::Volume(root))).contains(&root)
}

#[test]
fn only_an_archiver_can_announce_a_volume() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create(false);
    fixture.deployment.run_command("credential issue client --network h1");
    fixture.restart_hosts(true);
    fixture.pay_until_sealed();
    let mut statuses = fixture.client.network().validators().zip(fixture.list_statuses());
    let (validator, _) = statuses.find(|(_, status)| status.unarchived_volume_count > 0).unwrap();
    let names =
        [None, Some("client.credential.key"), Some("h1/keys/planner.key"), Some("archiver.credential.key")];
    assert_eq!(names.map(|name| announce_volume(&fixture, validator, name)), [false, false, false, true]);
}
