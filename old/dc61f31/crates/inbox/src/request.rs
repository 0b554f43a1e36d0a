//! What clients ask of the ledger, apart from batches.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    ChainId, Hash, Invalid, LATEST_RULES, MAX_MESSAGE_BYTES, Offence, PublicKey, Purpose, Schedule, SecretKey,
    Signature, Terms, Verify,
    naming::{check_address, check_api, check_label},
};

use crate::{
    Claim, Command, Consent, IncarnationRequest, NamedOrder, OrderId, OwnerAction, OwnerOrder, Readiness, Rejection,
    Release, StallRequest, VOTE_RULES, Vote, claim,
    consent::CONSENT_RULES,
    places,
    rejection::{ensure, valid},
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Makes the signer's key a gateway, and moves `stake` out of its balance.
    Register {
        stake: u64,
        name: String,
        zone: String,
        address: String,
        api: String,
    },
    ChangeAddress {
        address: String,
        api: String,
    },
    /// Asks to be left out of the epochs that are not published yet.
    Leave,
    /// Undoes leaving, or being dropped as absent.
    Rejoin,
    /// Moves an unlocked stake back to the balance, and ends the registration.
    Withdraw,
    Transfer {
        to: PublicKey,
        amount: u64,
    },
    /// [`Action::Vote`] on a chain below [`VOTE_RULES`].
    Adopt(Terms),
    /// Queues a message for the chain, and deposits `amount` with it.
    Enqueue {
        amount: u64,
        #[serde(with = "hex")]
        payload: Vec<u8>,
    },
    /// [`Action::Register`], with an owner from the start.
    RegisterOwned {
        owner: PublicKey,
        stake: u64,
        name: String,
        zone: String,
        address: String,
        api: String,
    },
    /// Gives a gateway its first owner, after a wait. `None` takes that back meanwhile.
    NameOwner(Option<PublicKey>),
    /// The operator's vote for the rules and settings of coming epochs. It replaces its last one.
    Vote(Vote),
}

impl Action {
    pub(crate) fn check(&self) -> Result<(), Rejection> {
        if let Action::RegisterOwned { owner, .. } | Action::NameOwner(Some(owner)) = self {
            check_key("owner's", owner)?;
        }
        match self {
            Action::Register { name, zone, address, api, .. }
            | Action::RegisterOwned { name, zone, address, api, .. } => {
                check_label("name", name).map_err(Rejection::Invalid)?;
                check_label("zone", zone).map_err(Rejection::Invalid)?;
                check_addresses(address, api)
            }
            Action::ChangeAddress { address, api } => check_addresses(address, api),
            Action::Transfer { to, amount } => {
                valid(*amount > 0, "the amount is zero")?;
                check_key("receiving", to)
            }
            Action::Enqueue { payload, .. } => {
                valid(payload.len() <= MAX_MESSAGE_BYTES, &format!("a message has at most {MAX_MESSAGE_BYTES} bytes"))
            }
            Action::Adopt(terms) | Action::Vote(Vote { to: terms, .. }) => valid(
                terms.rules <= LATEST_RULES,
                &format!("the ledger's leader runs no rules above version {LATEST_RULES}; upgrade the replicas first"),
            ),
            Action::Leave | Action::Rejoin | Action::Withdraw | Action::NameOwner(_) => Ok(()),
        }
    }
}

pub(crate) fn check_key(whose: &str, key: &PublicKey) -> Result<(), Rejection> {
    valid(!key.is_weak(), &format!("the {whose} key has small order, so anyone can sign for it"))
}

pub(crate) fn check_addresses(address: &str, api: &str) -> Result<(), Rejection> {
    check_address(address).and_then(|()| check_api(api)).map_err(Rejection::Invalid)
}

/// An action of one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Order {
    pub signer: PublicKey,
    /// The account's [`crate::Account::nonce`].
    pub nonce: u64,
    pub action: Action,
}

impl Order {
    pub fn hash(&self) -> Hash {
        Hash::tagged("order", self)
    }

    fn check(&self, chain: &ChainId, hash: Hash, signature: &Signature) -> Result<(), Rejection> {
        self.action.check()?;
        valid(!self.signer.is_weak(), "the key has small order, so anyone can sign for it")?;
        ensure(self.signer.verify(Purpose::Ledger, chain, &hash.0, signature), Invalid::Signature.into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Order(SignedOrder),
    /// A proof of lying. The first to bring one names the account that is rewarded.
    Report {
        offence: Arc<Offence>,
        reporter: PublicKey,
    },
    /// Anyone may bring a claim, since it is paid to the transaction's sender.
    Claims(Vec<Claim>),
    NamedOrder {
        order: NamedOrder,
        signature: Signature,
    },
    /// A post for the board, or an order to sign off.
    Stall(StallRequest),
    Readiness {
        word: Readiness,
        signature: Signature,
    },
    /// Claims about one slot, from a gateway that served users in it. Those for signed promises get that gateway's own places and share.
    GatewayClaims {
        claims: Vec<Claim>,
        signer: PublicKey,
        signature: Signature,
    },
    Incarnation(IncarnationRequest),
    /// Anyone may bring it.
    OwnerOrder {
        order: OwnerOrder,
        signature: Signature,
    },
    Consent {
        consent: Consent,
        signature: Signature,
    },
}

impl Request {
    /// Signs an action with no id, as earlier releases have stored them. Replicas replay those, and take no new one.
    pub fn order(chain: &ChainId, key: &SecretKey, nonce: u64, action: Action) -> Request {
        let order = Order { signer: key.public(), nonce, action };
        Request::Order(SignedOrder { signature: key.sign(Purpose::Ledger, chain, &order.hash().0), order })
    }

    /// Signs an action that is carried out at most once, under whichever nonces it is signed with this id.
    pub fn named_order(chain: &ChainId, key: &SecretKey, id: OrderId, nonce: u64, action: Action) -> Request {
        let order = NamedOrder { id, order: Order { signer: key.public(), nonce, action } };
        Request::NamedOrder { signature: key.sign(Purpose::Ledger, chain, &order.hash().0), order }
    }

    /// Signs that the node with `key` runs this release, with the rules up to that version, as of the ledger's block at `height`.
    pub fn readiness(chain: &ChainId, key: &SecretKey, rules: u32, height: u64) -> Request {
        let word = Readiness { key: key.public(), rules, height, release: Release::own() };
        Request::Readiness { signature: word.sign(chain, key), word }
    }

    pub fn gateway_claims(chain: &ChainId, key: &SecretKey, claims: Vec<Claim>) -> Request {
        let signature = key.sign(Purpose::Ledger, chain, &Hash::tagged("claims", &claims).0);
        Request::GatewayClaims { claims, signer: key.public(), signature }
    }

    /// The version of the rules that has brought this kind of request. Replicas that lack it could not read the entry.
    fn first_rules(&self) -> u32 {
        match self {
            Request::Order(SignedOrder { order, .. }) | Request::NamedOrder { order: NamedOrder { order, .. }, .. }
                if matches!(order.action, Action::Vote(_)) =>
            {
                VOTE_RULES
            }
            Request::OwnerOrder { order, .. } if matches!(order.action, OwnerAction::Vote(_)) => VOTE_RULES,
            Request::Consent { .. } => CONSENT_RULES,
            _ => 1,
        }
    }

    /// Checks signatures and evidence. This is the costly step, and any thread can do it.
    pub fn check(self, schedule: &Schedule) -> Result<Command, Rejection> {
        let needed = self.first_rules();
        valid(schedule.newest_terms().rules >= needed, &format!("that needs version {needed} of the rules"))?;
        match self {
            Request::Order(SignedOrder { order, signature }) => {
                order.check(schedule.chain(), order.hash(), &signature).map(|()| Command::Order(order))
            }
            Request::NamedOrder { order: named, signature } => {
                named.order.check(schedule.chain(), named.hash(), &signature).map(|()| Command::NamedOrder(named))
            }
            Request::Readiness { word, signature } => {
                word.check(schedule.chain(), &signature).map(|()| Command::Readiness(word))
            }
            Request::OwnerOrder { order, signature } => {
                order.check(schedule.chain(), &signature).map(|()| Command::OwnerOrder(order))
            }
            Request::Consent { consent, signature } => {
                consent.check(schedule.chain(), &signature).map(|()| Command::Consent(consent))
            }
            Request::Report { offence, reporter } => {
                check_key("reporter's", &reporter)?;
                offence.verify(schedule)?;
                Ok(match offence.convicts() {
                    true => Command::Slash { offender: offence.offender(schedule)?, offence, reporter },
                    false => Command::Charge { leader: schedule.duty(offence.slot())?.leader, offence },
                })
            }
            Request::Incarnation(request) => request.check(schedule.chain()).map(|()| Command::Incarnation(request)),
            Request::Stall(request) => request.check(schedule).map(|()| Command::Stall(request)),
            Request::Claims(claims) => Ok(Command::Claims(claim::check(schedule, &claims)?)),
            Request::GatewayClaims { claims, signer, signature } => {
                let digest = Hash::tagged("claims", &claims).0;
                ensure(
                    signer.verify(Purpose::Ledger, schedule.chain(), &digest, &signature),
                    Invalid::Signature.into(),
                )?;
                let slot = claims.first().map(|claim| claim.promise.fragment.slot).unwrap_or_default();
                valid(
                    claims.iter().all(|claim| claim.promise.fragment.slot == slot),
                    "the claims are of several slots",
                )?;
                let gateway = places::holder(schedule, slot, &signer)?;
                let losses = claim::check(schedule, &claims)?;
                Ok(match gateway {
                    Some(gateway) => Command::GatewayClaims { gateway, losses },
                    None => Command::Claims(losses),
                })
            }
        }
    }
}
