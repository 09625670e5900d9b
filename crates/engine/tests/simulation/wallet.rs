//! Credit, which comes by passive events that the engine may defer.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, mix};

/// An LP has so many wallets, so that it can wait for one while the other's credits are deferred.
pub const WALLETS: usize = 2;
/// The most that a credit is worth.
pub const LARGEST_CREDIT: u64 = 8;

/// A credit is a random word, so that hardly two are alike. Its lowest bits say where it goes and what it is worth.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub struct Credit(pub u32);

impl Credit {
    pub fn wallet(self) -> usize {
        self.0 as usize % WALLETS
    }
}

#[derive(Debug, Default, Hash, Serialize, Deserialize, Portable)]
pub struct Wallet {
    balance: u64,
    /// The sum of a hash of each credit, so that one that is lost or counted twice always shows.
    receipts: u64,
    /// The price of a purchase that waits for more credit.
    pub waiting: Option<u64>,
}

impl Wallet {
    pub fn deposit(&mut self, Credit(word): Credit) {
        self.balance += 1 + u64::from(word) / WALLETS as u64 % LARGEST_CREDIT;
        self.receipts = self.receipts.wrapping_add(mix(word.into()));
    }

    /// Pays, if there is enough.
    pub fn try_pay(&mut self, price: u64) -> bool {
        self.balance.checked_sub(price).map(|rest| self.balance = rest).is_some()
    }
}
