//! How processes fail: handlers that hang, and the limits on memory and processes.

pub(crate) mod abrupt_exit;
pub(crate) mod memory;
pub(crate) mod process_failure;
pub(crate) mod process_limit;
pub(crate) mod sequential_watchdog;
pub(crate) mod watchdog;
