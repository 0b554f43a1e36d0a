//! Reading the board. It changes between blocks, so the replica that shows it signs it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Board, ChainId, Fragment, Hash, Purpose, SecretKey, Signature};

use crate::{
    Client, Error,
    client::{Route, unexpected},
    link::invalid,
    wire::{Request, Response},
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedBoard {
    board: Board,
    /// The signer's place in the genesis file.
    replica: u32,
    signature: Signature,
}

impl SignedBoard {
    pub fn sign(chain: &ChainId, key: &SecretKey, replica: u32, board: Board) -> SignedBoard {
        SignedBoard { signature: key.sign(Purpose::Ledger, chain, &Hash::tagged("board", &board).0), board, replica }
    }
}

impl Client {
    /// The board as one replica has it, if that is later than `version`.
    pub async fn board_after(&self, version: u64, with_seals: bool) -> Result<Option<Board>, Error> {
        self.read_board(Route::Any, Request::Board { after: Some(version), with_seals }).await
    }

    /// The board as it is now, without its seals.
    pub async fn board(&self) -> Result<Board, Error> {
        let board = self.read_board(Route::Leader, Request::Board { after: None, with_seals: false }).await?;
        board.ok_or_else(|| Error::Unavailable("it does not show its board".into()))
    }

    async fn read_board(&self, route: Route, request: Request) -> Result<Option<Board>, Error> {
        let accept = |response| match response {
            Response::Board(signed) => {
                let SignedBoard { board, replica, signature } = *signed;
                let (chain, digest) = (self.shared.base.chain(), Hash::tagged("board", &board));
                let signer = self.genesis().ledger.get(replica as usize);
                if !signer.is_some_and(|signer| signer.key.verify(Purpose::Ledger, chain, &digest.0, &signature)) {
                    return Err(invalid("no replica has signed the board"));
                }
                self.require_no_doubt().map(|()| Some(board))
            }
            Response::Missing => Ok(None),
            _ => Err(unexpected()),
        };
        self.call(route, request, accept).await
    }

    /// Some of these fragments from the board. The caller verifies them.
    pub async fn posted(&self, wanted: Vec<Hash>) -> Result<Vec<Arc<Fragment>>, Error> {
        let accept = |response| if let Response::Posted(found) = response { Ok(found) } else { Err(unexpected()) };
        self.call(Route::Any, Request::Posted(wanted), accept).await
    }
}
