//! Which cluster this is, who its voters are, and where they are now.
//!
//! **Bootstrap** happens once. Each blank node marks its disk with a random id. When all have met and none knows of a
//! cluster, each tries to put a record with those ids in the bucket, and takes the winner's. A record that names other
//! disks belongs to an earlier cluster, whose log is lost: starting afresh would silently drop its data, so they
//! refuse. After that a node reads the record from its own disk or from a peer, and never needs the bucket.
//! A restore leaves an [origin](super::origin) in the bucket, and the blank nodes then found the cluster that it describes.
//!
//! **A voter is known by name,** and not by address. A node that starts at a new address claims its voter id with a
//! higher generation. The others store the claim before they answer it, and from then on ignore the old address, in
//! case a node is still running there. A node whose claim was accepted, and is then outbid, has been replaced. It stays
//! out from then on, or a supervisor that restarts it would evict its replacement.
//!
//! **A copy of a cluster must not claim the original's ids,** though it has their addresses on its disks. So a node that has
//! moved asks only the addresses in its `--join`, until a voter that has not moved answers it. In a copy every node has
//! moved, and by the time that they have all heard each other, none of the original's addresses is left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::envelope::Format;
use silt_core::version::since;
use silt_core::{Epoch, Error, NodeName, ObjectName, Result};
use silt_host::Host;
use silt_store::{PutOutcome, Store};

use super::origin::{count_restores, read_first_state, read_origin};
use super::raft::VoterId;
use crate::Limits;

pub(super) const CLUSTER: Format = Format { name: "the cluster's record", magic: *b"SCLU" };
pub(super) const IDENTITY: Format = Format { name: "the log node's identity", magic: *b"SIDN" };
pub(super) const IDENTITY_FILE: &str = "identity";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cluster {
    pub epoch: Epoch,
    pub limits: Limits,
    /// Indexed by [`VoterId`].
    pub voters: Vec<Voter>,
    /// How many restores have led to it.
    #[serde(deserialize_with = "since::<16, _, _>")]
    pub restores: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Voter {
    pub name: NodeName,
    first_disk: u64,
    pub claim: AddressClaim,
}

/// The address at which a voter says that it is. Of two claims, the greater wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct AddressClaim {
    generation: u64,
    pub address: String,
}

/// A node's [promise](super::pledges) to exchange Raft's messages only with these voters, under these claims. It is one of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pledge {
    pub id: u64,
    pub partners: BTreeMap<VoterId, AddressClaim>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClusterIdentity {
    pub name: NodeName,
    pub disk: u64,
    pub cluster: Option<Cluster>,
    /// The generation of this node's last claim, once a peer has accepted it.
    #[serde(deserialize_with = "since::<12, _, _>")]
    pub held: Option<u64>,
    /// A client has shown that the log has gone back, and the operator has not yet consented.
    #[serde(deserialize_with = "since::<12, _, _>")]
    pub has_gone_back: bool,
    /// It has claimed a new address, and may be part of a copy of its cluster.
    #[serde(deserialize_with = "since::<12, _, _>")]
    pub is_moving: bool,
    /// The pledges that bind this node.
    #[serde(deserialize_with = "since::<16, _, _>")]
    pub pledges: Vec<Pledge>,
}

impl ClusterIdentity {
    pub fn blank(name: NodeName, disk: u64) -> Self {
        Self { name, disk, cluster: None, held: None, has_gone_back: false, is_moving: false, pledges: Vec::new() }
    }

    /// Whether none of the pledge's partners is known to have another claim by now.
    pub fn is_current(&self, pledge: &Pledge) -> bool {
        pledge.partners.iter().all(|(&voter_id, claim)| self.claim(voter_id) == Some(claim))
    }

    fn claim(&self, voter_id: VoterId) -> Option<&AddressClaim> {
        Some(&self.cluster.as_ref()?.voters.get(voter_id)?.claim)
    }

    /// Whether this disk was there when the cluster was created.
    pub fn is_founder(&self) -> bool {
        self.cluster.iter().flat_map(|cluster| &cluster.voters).any(|voter| voter.first_disk == self.disk)
    }
}

impl Cluster {
    pub fn id_of(&self, name: &NodeName) -> Option<VoterId> {
        self.voters.iter().position(|voter| voter.name == *name)
    }

    /// `founders` are all the log nodes, each with its address, and all blank.
    pub async fn bootstrap(
        host: &Host,
        store: &Store,
        founders: Vec<(String, ClusterIdentity)>,
        limits: Limits,
    ) -> Result<Self> {
        let voter = |(address, it): (String, ClusterIdentity)| Voter {
            name: it.name,
            first_disk: it.disk,
            claim: AddressClaim { generation: 0, address },
        };
        let mut voters: Vec<_> = founders.into_iter().map(voter).collect();
        voters.sort_by(|a, b| a.name.cmp(&b.name));
        if let Some(twins) = voters.windows(2).find(|pair| pair[0].name == pair[1].name) {
            return Err(Error::internal(format!("two log nodes are called {}", twins[0].name)));
        }
        let restores = count_restores(store).await?;
        let origin = if restores > 0 { Some(read_origin(store, restores).await?) } else { None };
        let epoch = origin.as_ref().map_or_else(|| Epoch(host.random.next_u64()), |origin| origin.catalog.epoch);
        if let Some(origin) = &origin
            && read_first_state(store, origin).await?.is_none()
        {
            return Err(lost_disks());
        }
        let ours = Self { epoch, limits, voters, restores };
        let (name, our_bytes) = (ObjectName::cluster_after(restores), Bytes::from(CLUSTER.encode(&ours)));
        // It is read first, because a store that ignores conditions would let the put replace another cluster's record.
        let bytes = match store.get_if_present(&name).await? {
            Some(bytes) => bytes,
            None => match store.put_if_absent(&name, our_bytes.clone()).await? {
                PutOutcome::Won => our_bytes,
                PutOutcome::Lost(bytes) => bytes,
            },
        };
        let theirs: Self = CLUSTER.decode(&bytes)?;
        let present = |voter: &&Voter| ours.voters.iter().any(|ours| ours.first_disk == voter.first_disk);
        if 2 * theirs.voters.iter().filter(present).count() <= theirs.voters.len() {
            return Err(lost_disks());
        }
        store.check_conditional_puts(&name, bytes).await?;
        Ok(theirs)
    }
}

fn lost_disks() -> Error {
    Error::internal(
        "the bucket already holds a cluster, but the log nodes' disks are empty: refusing to start. \
         Bring back their disks, or use an empty bucket. If they are lost, see docs/recovery.md",
    )
}

pub(super) fn replaced_by(name: &NodeName, claim: &AddressClaim) -> Error {
    Error::internal(format!(
        "{name} has been replaced, at {}, so this node stays out. To let it take the name back, remove the file \
         `{IDENTITY_FILE}` from its folder",
        claim.address
    ))
}

/// This node's [`ClusterIdentity`], kept on its disk.
#[derive(Clone)]
pub(super) struct IdentityFile {
    host: Host,
    /// As on disk.
    known: Arc<Mutex<ClusterIdentity>>,
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl IdentityFile {
    pub async fn open(host: &Host, name: &NodeName) -> Result<Self> {
        let (disk, blank) = (host.disk.clone(), ClusterIdentity::blank(name.clone(), host.random.next_u64()));
        let open = move || -> Result<ClusterIdentity> {
            if let Some(identity) = IDENTITY.decode_unless_damaged(&disk.read(IDENTITY_FILE)?.unwrap_or_default())? {
                return Ok(identity);
            }
            // Whatever else is here is kept: it is at worst an old copy, and may be the last.
            disk.replace(IDENTITY_FILE, &IDENTITY.encode(&blank))?;
            Ok(blank)
        };
        let identity = host.cores.foreground(open).await?;
        if identity.name != *name {
            return Err(Error::internal(format!("this is the disk of {}, not of {name}", identity.name)));
        }
        identity.cluster.iter().try_for_each(|cluster| host.rpc.enter_epoch(cluster.epoch))?;
        Ok(Self { host: host.clone(), known: Arc::new(Mutex::new(identity)), writing: Arc::default() })
    }

    pub fn identity(&self) -> ClusterIdentity {
        self.known.lock().clone()
    }

    pub fn cluster(&self) -> Option<Cluster> {
        self.known.lock().cluster.clone()
    }

    pub fn claim(&self, voter_id: VoterId) -> Option<AddressClaim> {
        self.known.lock().claim(voter_id).cloned()
    }

    /// The voter's claim, unless a pledge makes this node ignore it.
    pub fn partner(&self, voter_id: VoterId) -> Option<AddressClaim> {
        let known = self.known.lock();
        let claim = known.claim(voter_id)?;
        known.pledges.iter().all(|pledge| pledge.partners.get(&voter_id) == Some(claim)).then(|| claim.clone())
    }

    pub async fn pledge_to_ignore(&self, away: &BTreeSet<VoterId>) -> Result<Pledge> {
        let mut pledge = Pledge { id: self.host.random.next_u64(), partners: BTreeMap::new() };
        self.update(|identity| {
            let claims = identity.cluster.iter().flat_map(|it| &it.voters).map(|voter| voter.claim.clone());
            pledge.partners = claims.enumerate().filter(|(voter_id, _)| !away.contains(voter_id)).collect();
            identity.pledges.push(pledge.clone());
        })
        .await?;
        Ok(pledge)
    }

    pub async fn change_pledges(&self, change: impl FnOnce(&mut Vec<Pledge>)) -> Result<()> {
        self.update(|identity| change(&mut identity.pledges)).await
    }

    /// Joins the cluster, or takes its later claims.
    pub async fn learn(&self, heard: &Cluster) -> Result<()> {
        self.host.rpc.enter_epoch(heard.epoch)?;
        self.update(|identity| {
            let known = identity.cluster.get_or_insert_with(|| heard.clone());
            for (ours, theirs) in known.voters.iter_mut().zip(&heard.voters) {
                ours.claim = ours.claim.clone().max(theirs.claim.clone());
            }
        })
        .await
    }

    /// Claims the voter id for this address, with a generation above that of the last claim. Fails if this node has been
    /// replaced.
    pub async fn claim_address(&self, voter_id: VoterId, address: &str) -> Result<()> {
        let mut outcome = Ok(());
        self.update(|identity| {
            let claim = identity.cluster.as_mut().map(|cluster| &mut cluster.voters[voter_id].claim);
            let Some(claim) = claim.filter(|claim| claim.address != address) else { return };
            if identity.held.is_some_and(|held| held < claim.generation) {
                outcome = Err(replaced_by(&identity.name, claim));
            } else {
                *claim = AddressClaim { generation: claim.generation + 1, address: address.to_owned() };
                identity.held = None;
                identity.is_moving = true;
            }
        })
        .await?;
        outcome
    }

    /// Notes that a peer has accepted this claim of this node's.
    pub async fn hold(&self, claim: &AddressClaim) -> Result<()> {
        self.update(|identity| identity.held = Some(claim.generation)).await
    }

    /// Notes that the voters at the addresses in this node's record are the ones that it was told to join.
    pub async fn finish_moving(&self) -> Result<()> {
        self.update(|identity| identity.is_moving = false).await
    }

    pub async fn set_gone_back(&self, has_gone_back: bool) -> Result<()> {
        self.update(|identity| identity.has_gone_back = has_gone_back).await
    }

    async fn update(&self, change: impl FnOnce(&mut ClusterIdentity)) -> Result<()> {
        let writing = self.writing.clone().lock_owned().await;
        let mut identity = self.identity();
        change(&mut identity);
        if identity == *self.known.lock() {
            return Ok(());
        }
        // All in the closure, which runs to its end even if the caller is dropped.
        let disk = self.host.disk.clone();
        let known = self.known.clone();
        let write = move || {
            disk.replace(IDENTITY_FILE, &IDENTITY.encode(&identity))?;
            *known.lock() = identity;
            drop(writing);
            Ok(())
        };
        self.host.cores.foreground(write).await
    }
}

/// The epoch of the cluster that was founded in this store after so many restores, unless its record is absent or damaged.
pub async fn epoch_of(store: &Store, restores: u32) -> Result<Option<Epoch>> {
    let bytes = store.get_if_present(&ObjectName::cluster_after(restores)).await?.unwrap_or_default();
    Ok(CLUSTER.decode_unless_damaged::<Cluster>(&bytes)?.map(|cluster| cluster.epoch))
}

/// Fails if a cluster's store has no conditional puts, and warns if it keeps versions.
pub async fn check_store_features(store: &Store) -> Result<()> {
    let name = ObjectName::cluster();
    let bytes = store.get_if_present(&name).await?.ok_or_else(|| Error::retry("the store has no cluster yet"))?;
    store.check_conditional_puts(&name, bytes).await?;
    if store.keeps_versions(&name).await? {
        tracing::warn!("the bucket keeps versions, so all that Silt deletes is still stored; turn versioning off");
    }
    Ok(())
}
