//! How much of a table each client may fill with entries that wait for a block.

use hashbrown::HashMap;
use mojave_types::ClientId;

const LIGHT_CLIENT_WEIGHT: usize = 256;

/// A client may fill the table up to `max_weight`. Beyond that it is kept for credentials within an equal share, and
/// for light clients. From twice that weight, a client may have one entry.
pub(super) struct Occupancy {
    max_client_weight: usize,
    max_weight: usize,
    by_client: HashMap<ClientId, usize>,
    by_credential: HashMap<ClientId, usize>,
    total: usize,
}

impl Occupancy {
    pub fn new(max_client_weight: usize, max_weight: usize) -> Self {
        Self {
            max_client_weight,
            max_weight,
            by_client: HashMap::new(),
            by_credential: HashMap::new(),
            total: 0,
        }
    }

    pub fn get_weight(&self, client: ClientId) -> usize {
        self.by_client.get(&client).copied().unwrap_or(0)
    }

    pub fn has_capacity(&self, client: ClientId) -> bool {
        let has_share = || {
            let credential_weight = self.by_credential.get(&client.get_credential()).copied().unwrap_or(0);
            credential_weight * self.by_credential.len() < self.max_weight
        };
        let limit = match 2 * self.total / self.max_weight {
            0 | 1 => self.max_client_weight,
            2 if has_share() => self.max_client_weight,
            2 | 3 => LIGHT_CLIENT_WEIGHT,
            _ => 1,
        };
        self.get_weight(client) < limit
    }

    pub fn add_weight(&mut self, client: ClientId, weight: usize) {
        *self.by_client.entry(client).or_default() += weight;
        *self.by_credential.entry(client.get_credential()).or_default() += weight;
        self.total += weight;
    }

    pub fn remove_weight(&mut self, client: ClientId, weight: usize) {
        for (weights, key) in
            [(&mut self.by_client, client), (&mut self.by_credential, client.get_credential())]
        {
            weights.entry(key).and_replace_entry_with(|_, old| Some(old - weight).filter(|new| *new > 0));
        }
        self.total -= weight;
    }
}
