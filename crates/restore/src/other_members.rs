//! The hosts of former members and of approved successors. A handover changes who answers for an index, but not whose disk has
//! signed a block, and the plan may not know the newest handover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use mojave_types::{ClientCredential, Member, Network, ValidatorId};

use crate::host_calls::HostCalls;
use crate::progress::RestoreProgress;
use crate::protocol::ValidatorSummary;

/// One connection per validator id, to keys that are no members of the newest known committees.
pub struct OtherMembers<'a> {
    pub calls: HostCalls<'a>,
    pub ids: Vec<ValidatorId>,
    pub summaries: BTreeMap<ValidatorId, ValidatorSummary>,
}

/// Returns the other keys that have had the index of `id` in this generation, or are approved for it.
fn list_other_keys(network: &Network, id: ValidatorId) -> Vec<Member> {
    let terms = network.get_first_term(id.shard).iter_terms().map(|term| term.committee.to_members());
    let approved = network.governance.committees.get(&id.shard).cloned();
    let members = terms.chain(approved).filter_map(|members| members.get(id.index.index()).cloned());
    let mut keys = BTreeSet::from_iter(network.get_validator(id).map(|member| member.public_key));
    members.filter(|member| keys.insert(member.public_key)).collect()
}

impl<'a> OtherMembers<'a> {
    /// Returns as many groups as one of `ids` has other keys.
    pub fn connect_all(
        network: &Arc<Network>,
        ids: &[ValidatorId],
        credential: &ClientCredential,
        progress: &'a RestoreProgress,
    ) -> Result<Vec<Self>> {
        let mut groups: Vec<(Arc<Network>, Vec<ValidatorId>)> = Vec::new();
        for &id in ids {
            for (index, member) in list_other_keys(network, id).into_iter().enumerate() {
                groups.resize(groups.len().max(index + 1), (network.clone(), Vec::new()));
                let (view, ids) = &mut groups[index];
                let mut term = view.get_newest_term(id.shard).clone();
                let info = &mut term.committee.validators[id.index.index()];
                (info.public_key, info.address) = (member.public_key, member.address);
                *view = Arc::new(view.pin_term(id.shard, &term));
                ids.push(id);
            }
        }
        let connect = |(view, ids): (Arc<Network>, _)| {
            Ok(Self {
                calls: HostCalls::connect(&view, credential, progress)?,
                ids,
                summaries: BTreeMap::new(),
            })
        };
        groups.into_iter().map(connect).collect()
    }

    /// Returns whether `summary` is the first of `id`. Its disk is a source, but does not count among the f+1 intact ones.
    pub fn add_summary(&mut self, id: ValidatorId, mut summary: ValidatorSummary) -> bool {
        summary.disk.iter_mut().for_each(|disk| disk.is_intact = false);
        self.summaries.insert(id, summary).is_none()
    }
}
