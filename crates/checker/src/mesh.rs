//! The machines that share one check. They run the same sequence of exchanges, over one connection per pair.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Mutex;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::encode;

use crate::frames::{compress, decompress, read_bytes};
use crate::workers::{join_thread, lock};

/// It replaces the length of a message, and ends the sender's part of an exchange.
const END_MARKER: u32 = u32::MAX;
const VALUES_PER_MESSAGE: usize = 1 << 16;

struct Peer {
    stream: TcpStream,
    write_lock: Mutex<()>,
}

/// The default is one machine alone.
pub struct Mesh {
    index: usize,
    /// Indexed by machine. The own entry is `None`.
    peers: Vec<Option<Peer>>,
}

type Receiver<'a> = &'a (dyn Fn(usize, Vec<u8>) -> io::Result<()> + Sync);

/// Sends the messages of one exchange.
pub(crate) struct Outbox<'a> {
    pub mesh: &'a Mesh,
    receive: Receiver<'a>,
}

impl Default for Mesh {
    fn default() -> Self {
        Self::new(0, Vec::new())
    }
}

fn name_machine(index: usize, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("the connection to machine {index} of the check failed: {error}"))
}

impl Peer {
    fn write_message(&self, index: usize, length: u32, message: &[u8]) -> io::Result<()> {
        let _guard = lock(&self.write_lock);
        let bytes = [&length.to_le_bytes(), message].concat();
        (&self.stream).write_all(&bytes).map_err(|error| name_machine(index, &error))
    }

    fn read_message(&self) -> io::Result<Option<Vec<u8>>> {
        let mut length = [0; 4];
        (&self.stream).read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        (length != END_MARKER).then(|| read_bytes(&self.stream, length)).transpose()
    }

    fn receive_messages(&self, index: usize, receive: Receiver) -> io::Result<()> {
        while let Some(message) = self.read_message().map_err(|error| name_machine(index, &error))? {
            receive(index, message)?;
        }
        Ok(())
    }
}

impl Outbox<'_> {
    /// Blocks while the connection is full. A message to the own machine is received at once.
    pub fn send(&self, machine: usize, message: Vec<u8>) -> io::Result<()> {
        let Some(peer) = &self.mesh.peers[machine] else { return (self.receive)(machine, message) };
        let length = u32::try_from(message.len()).ok().filter(|length| *length != END_MARKER);
        peer.write_message(machine, length.ok_or(io::ErrorKind::FileTooLarge)?, &message)
    }

    pub fn broadcast(&self, message: &[u8]) -> io::Result<()> {
        let count = self.mesh.count_machines();
        (0..count).try_for_each(|offset| self.send((self.mesh.index + offset) % count, message.to_vec()))
    }
}

impl Mesh {
    /// `streams` lead to all other machines, in the order of their indexes.
    pub fn new(index: usize, streams: Vec<TcpStream>) -> Self {
        let mut peers: Vec<_> =
            streams.into_iter().map(|stream| Some(Peer { stream, write_lock: Mutex::new(()) })).collect();
        peers.insert(index, None);
        Self { index, peers }
    }

    pub fn get_index(&self) -> usize {
        self.index
    }

    pub fn count_machines(&self) -> usize {
        self.peers.len()
    }

    fn list_peers(&self) -> impl Iterator<Item = (usize, &Peer)> {
        self.peers.iter().enumerate().filter_map(|(index, peer)| Some((index, peer.as_ref()?)))
    }

    /// Returns once `produce` has ended on every machine, and `receive` has had all that they sent to this one.
    /// An error closes every connection, so that it ends the exchange on all machines.
    pub(crate) fn exchange(
        &self,
        receive: impl Fn(usize, Vec<u8>) -> io::Result<()> + Sync,
        produce: impl FnOnce(&Outbox) -> io::Result<()>,
    ) -> io::Result<()> {
        let first_error = Mutex::new(None);
        let close_on_error = |result: io::Result<()>| {
            if let Err(error) = result {
                lock(&first_error).get_or_insert(error);
                self.list_peers().for_each(|(_, peer)| drop(peer.stream.shutdown(Shutdown::Both)));
            }
        };
        std::thread::scope(|scope| {
            let (receive, close_on_error) = (&receive, &close_on_error);
            let spawn_reader = |(index, peer): (usize, _)| {
                scope.spawn(move || close_on_error(Peer::receive_messages(peer, index, receive)))
            };
            let readers: Vec<_> = self.list_peers().map(spawn_reader).collect();
            close_on_error(produce(&Outbox { mesh: self, receive }).and_then(|()| {
                self.list_peers().try_for_each(|(index, peer)| peer.write_message(index, END_MARKER, &[]))
            }));
            readers.into_iter().for_each(join_thread);
        });
        lock(&first_error).take().map_or(Ok(()), Err)
    }

    /// Returns the `value` of every machine, in the order of their indexes.
    pub fn gather<T: BorshSerialize + BorshDeserialize + Send>(&self, value: T) -> io::Result<Vec<T>> {
        if self.count_machines() == 1 {
            return Ok(vec![value]);
        }
        let values = Mutex::new(Vec::new());
        let receive = |machine, message: Vec<u8>| {
            let value = borsh::from_slice(&decompress(&message)?)?;
            lock(&values).push((machine, value));
            Ok(())
        };
        self.exchange(receive, |outbox| outbox.broadcast(&compress(&encode(&value))))?;
        let mut values = std::mem::take(&mut *lock(&values));
        values.sort_by_key(|(machine, _)| *machine);
        Ok(values.into_iter().map(|(_, value)| value).collect())
    }

    /// Calls `merge` on machine 0 with the `value` of each other machine.
    pub fn collect_on_first<T: BorshSerialize + BorshDeserialize>(
        &self,
        mut values: impl Iterator<Item = T>,
        merge: impl Fn(T) + Sync,
    ) -> io::Result<()> {
        let receive = |_, message: Vec<u8>| borsh::from_slice(&decompress(&message)?).map(&merge);
        self.exchange(receive, |outbox| match self.index {
            0 => Ok(()),
            _ => values.try_for_each(|value| outbox.send(0, compress(&encode(&value)))),
        })
    }

    /// Merges the `cells` of all machines into those of machine 0.
    pub(crate) fn merge_cells<C: Sync, V: BorshSerialize + BorshDeserialize>(
        &self,
        cells: &[C],
        load: impl Fn(&C) -> V,
        merge: impl Fn(&C, V) + Sync,
    ) -> io::Result<()> {
        let messages = (cells.chunks(VALUES_PER_MESSAGE).enumerate())
            .map(|(index, chunk)| (index * VALUES_PER_MESSAGE, chunk.iter().map(&load).collect::<Vec<V>>()));
        self.collect_on_first(messages, |(offset, values)| {
            cells.iter().skip(offset).zip(values).for_each(|(cell, value)| merge(cell, value));
        })
    }
}
