//! Assigns emulated links to the processes and threads of a run.

use mojave_network::LinkEmulation;

/// The link of each site. It is empty without emulation.
#[derive(Clone, Debug, Default)]
pub struct SiteLinks(pub Vec<LinkEmulation>);

impl SiteLinks {
    /// Returns the link of the validators, the gateway and the generator thread with `index`. All else has index 0.
    pub fn get_link(&self, index: usize) -> Option<LinkEmulation> {
        index.checked_rem(self.0.len()).map(|site| self.0[site])
    }

    pub(crate) fn get_max_rtt_ms(&self) -> f64 {
        self.0.iter().map(LinkEmulation::get_max_rtt_ms).fold(0.0, f64::max)
    }

    pub(crate) fn remove_bandwidth_caps(mut self) -> Self {
        self.0.iter_mut().for_each(|link| link.link_mbit_s = None);
        self
    }
}

impl From<Option<LinkEmulation>> for SiteLinks {
    fn from(link: Option<LinkEmulation>) -> Self {
        Self(link.into_iter().collect())
    }
}
