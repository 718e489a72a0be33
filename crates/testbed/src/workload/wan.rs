//! The `[wan]` table.

use anyhow::{Context, Result, ensure};
use mojave_network::{EmulatedSite, LinkEmulation, MAX_SITE_COUNT};
use serde::Deserialize;

use super::Workload;
use crate::SiteLinks;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Wan {
    pub rtt_ms: Option<f64>,
    /// A symmetric matrix, in place of `rtt_ms`.
    pub site_rtts_ms: Option<Vec<Vec<f64>>>,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    /// Caps what each validator sends.
    pub link_mbit_s: Option<f64>,
}

fn list_sites(rtts_ms: &[Vec<f64>]) -> Result<Vec<EmulatedSite>> {
    let count = rtts_ms.len();
    ensure!((1..=MAX_SITE_COUNT).contains(&count), "there must be 1 to {MAX_SITE_COUNT} rows, got {count}");
    let create_site = |(index, row): (usize, &Vec<f64>)| {
        ensure!(row.len() == count, "row {index} must have {count} values, got {}", row.len());
        let site = EmulatedSite::new(index, row).map_err(anyhow::Error::msg)?;
        for other in 0..index {
            let (rtt_ms, reverse_ms) = (row[other], rtts_ms[other][index]);
            ensure!(
                rtt_ms == reverse_ms,
                "[{index}][{other}] and [{other}][{index}] must be equal, got {rtt_ms} and {reverse_ms}"
            );
        }
        Ok(site)
    };
    rtts_ms.iter().enumerate().map(create_site).collect()
}

impl Workload {
    /// Returns `None` without `wan.site_rtts_ms`.
    pub fn count_sites(&self) -> Option<usize> {
        self.wan.as_ref()?.site_rtts_ms.as_ref().map(Vec::len)
    }

    /// Returns the site of the validators and of the gateway with `index`.
    pub fn get_site(&self, index: usize) -> usize {
        index % self.count_sites().unwrap_or(1)
    }

    pub fn build_links(&self) -> Result<SiteLinks> {
        let Some(&Wan { rtt_ms, ref site_rtts_ms, jitter_ms, loss_percent, link_mbit_s }) = self.wan.as_ref()
        else {
            return Ok(SiteLinks::default());
        };
        let link =
            LinkEmulation { rtt_ms: rtt_ms.unwrap_or(0.0), site: None, jitter_ms, loss_percent, link_mbit_s };
        let Some(rtts_ms) = site_rtts_ms else { return Ok(SiteLinks(vec![link])) };
        ensure!(rtt_ms.is_none(), "[wan] may have rtt_ms or site_rtts_ms, got both");
        let sites = list_sites(rtts_ms).context("wan.site_rtts_ms")?;
        Ok(SiteLinks(sites.into_iter().map(|site| LinkEmulation { site: Some(site), ..link }).collect()))
    }
}
