use super::Cheater;
use crate::workload::Network;
use bytes::Bytes;
use commonware_runtime::Clock;
use hollowmere_network::Channel;
use hollowmere_protocol::WitnessId;
pub struct Term;
pub async fn run(_: &impl Clock, _: &Cheater, _: Network) {}
impl Cheater {
    pub(super) fn leading_swallows(&self, _: Channel, _: &Bytes) -> bool {
        false
    }
    pub(super) fn leading_overhears(&self, _: WitnessId, _: Channel, _: &Bytes) {}
}
