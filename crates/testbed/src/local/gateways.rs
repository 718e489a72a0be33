//! The gateway processes of a local network.

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::time::Instant;

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::host::{self, PortReservation};
use super::process::Process;
use super::{LocalNetwork, READY_POLL_INTERVAL, READY_TIMEOUT};
use crate::Console;

pub(super) struct GatewaySlot {
    pub process: Option<Process>,
    reservation: PortReservation,
}

impl GatewaySlot {
    fn get_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.reservation.port).into()
    }
}

impl LocalNetwork {
    /// Starts `count` gateways, and waits until they listen.
    pub(crate) fn start_gateways(&mut self, count: usize, console: Console) -> Result<()> {
        let create_slot = |reservation| GatewaySlot { process: None, reservation };
        self.gateways = host::reserve_ports(count)?.into_iter().map(create_slot).collect();
        (0..count).try_for_each(|index| self.set_gateway_running(index, true))?;
        let started_at = Instant::now();
        for address in self.list_gateway_addresses() {
            while TcpStream::connect(address).is_err() {
                ensure!(
                    started_at.elapsed() < READY_TIMEOUT,
                    "no gateway listened on {address} after {READY_TIMEOUT:?}"
                );
                console.interrupt.require_unset()?;
                self.require_running()?;
                std::thread::sleep(READY_POLL_INTERVAL);
            }
        }
        Ok(())
    }

    pub(crate) fn list_gateway_addresses(&self) -> Vec<SocketAddr> {
        self.gateways.iter().map(GatewaySlot::get_address).collect()
    }

    /// It has no effect on a gateway that is not running.
    pub(crate) fn set_gateway_paused(&self, index: usize, is_paused: bool) -> Result<()> {
        let signal = if is_paused { Signal::STOP } else { Signal::CONT };
        self.gateways[index].process.iter().try_for_each(|process| process.send_signal(signal))
    }

    /// Starts gateway `index`, or kills it with SIGKILL, unless it is in that state.
    pub(crate) fn set_gateway_running(&mut self, index: usize, should_run: bool) -> Result<()> {
        if !should_run {
            let process = self.gateways[index].process.take();
            self.retire_service(process);
        } else if self.gateways[index].process.is_none() {
            let address = self.gateways[index].get_address().to_string();
            let mut arguments: Vec<OsString> = vec!["gateway".into(), "--listen".into(), address.into()];
            arguments.extend(["--network".into(), self.directory.get_root().into()]);
            arguments.extend(self.list_emulation_arguments(index));
            let process =
                self.start_process(format!("gateway-{index}"), &arguments, self.cpus.get_launcher_cpus())?;
            self.gateways[index].process = Some(process);
        }
        Ok(())
    }
}
