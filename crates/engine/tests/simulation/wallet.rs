//! Purchases on credit, which the engine counts without a call of the handler where it can.

use serde::{Deserialize, Serialize};
use warpsim_model::{Context, Credit, Credits, Model, Portable, Random};

use crate::dice::Dice;

/// An LP has this many wallets, so that it can wait for one while the other's credits are counted early.
pub const WALLETS: usize = 2;
const CHANNELS: usize = 2;
/// A channel may owe as much as this many of the largest credits.
const OVERDRAFT: u32 = 5;

/// A credit or a purchase.
pub fn random_sum(largest: u32, dice: &mut Random) -> Credit {
    let (wallet, channel) = (dice.index(WALLETS), dice.index(CHANNELS));
    Credit::new(wallet as u16, channel as u8, 1 + dice.below(largest.into()) as u32).unwrap()
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Wallet {
    pub credits: Credits,
    /// A purchase that waits for more credit.
    waiting: Option<Credit>,
    overdraft: u32,
}

impl Wallet {
    /// One that is deep in debt.
    pub fn new(largest_credit: u32) -> Self {
        let (mut credits, overdraft) = (Credits::default(), OVERDRAFT * largest_credit);
        (0..CHANNELS as u8).for_each(|channel| credits.spend(channel, overdraft - largest_credit));
        Self { credits, waiting: None, overdraft }
    }

    /// Pays, or waits until it can.
    pub fn buy<M: Model>(&mut self, purchase: Credit, cx: &mut Context<M>) {
        if !self.try_pay(purchase, cx) {
            self.waiting.get_or_insert(purchase);
            self.credits.await_credit(cx);
        }
    }

    /// Takes a credit that was awaited, or that is more than is owed. Returns whether a purchase has now been paid.
    pub fn deposit<M: Model>(&mut self, credit: Credit, cx: &mut Context<M>) -> bool {
        if self.credits.refund(credit.channel(), credit.amount(), cx).is_err() {
            self.credits.spend(credit.channel(), self.overdraft / 2);
        }
        let has_paid = self.waiting.is_some_and(|purchase| self.try_pay(purchase, cx));
        if has_paid {
            self.waiting = None;
            self.credits.stop_awaiting();
        }
        has_paid
    }

    /// What each channel owes, and what they all do.
    pub fn audit<M: Model>(&self, cx: &Context<M>) -> ([u32; Credits::CHANNELS], u32) {
        (std::array::from_fn(|channel| self.credits.owed(channel as u8, cx)), self.credits.total(cx))
    }

    /// Whether credits that are not due yet have been counted. Only a witness may ask, since it differs between runs.
    pub fn is_ahead<M: Model>(&self, cx: &Context<M>) -> bool {
        format!("{:?}", self.credits) != format!("{:?}", self.audit(cx).0)
    }

    fn try_pay<M: Model>(&mut self, purchase: Credit, cx: &Context<M>) -> bool {
        let fits = self.credits.owed(purchase.channel(), cx) + purchase.amount() <= self.overdraft;
        if fits {
            self.credits.spend(purchase.channel(), purchase.amount());
        }
        fits
    }
}
