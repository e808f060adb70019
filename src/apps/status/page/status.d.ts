// What the page reads of status.json, which render_json.cpp writes.
type Clock = {certified: boolean, bound_ms: number, round_trip_ms: number, drift_ppm: number};
type Gap = {camera: string, reason: string, frames: number};
type Hit = {output: string, frames: number, freeze_ms: number};
type NodeLink = {
  node: string, up: boolean, round_trip_ms: number, loss: number, queue_ms: number, spare_ms: number | null, mbps: number,
  yielded: boolean,
};
type Problem = {severity: string, text: string, concerns: {subject: string, name: string}[], dismiss: string | null};
type Incident = {
  began_ms: number, length_ms: number, ongoing: boolean, severity: string, cause: string, text: string, names: string[],
  outputs_hit: number, hits: Hit[],
};
type ClusterNode = {
  name: string, address: string, second_address: string, state: string, seat: boolean, rack: string, arbiter: boolean,
  page: string, clock: Clock, in_mbps: number, out_mbps: number,
  commit_ms: number, ring_bytes: number, ring_used_bytes: number,
};
type Process = {name: string, online: boolean, missing: boolean, host: string, links: NodeLink[]};
type Machine = Process & {clock: Clock, mbps: number, unsaved_frames: number, one_copy: boolean};
type Output = Process & {
  priority: number, shed: string[], mode: string, cameras: number, delay_ms: number, behind_ms: number, frames: number,
  gap_frames: number, gaps: Gap[], holes: {camera: string, frames: number}[],
};
type Camera = {
  name: string, machine: string, state: string, reason: string, fps: number, mbps: number, age_ms: number | null,
  codec: string, holders: string[], watcher_count: number, watchers: string[], margins_ms: (number | null)[],
};
type Standby = {camera: string, on_air: string, spare: string, on_standby: boolean, problem: string};
type Relay = {address: string, name: string, state: string, outputs: number, cameras: number, pulled_mbps: number, shed: string[]};
type Status = {
  time_of_day_ms: number, conductor: string, mbps: number, history_ms: number, history_capacity_ms: number | null,
  single_copy_frames: number, repair_left_ms: number | null,
  guaranteed_age_ms: number, margin_step_ms: number, margin_steps: number, problems: Problem[],
  notes: string[], events: Incident[], nodes: ClusterNode[], machines: Machine[], cameras: Camera[], outputs: Output[],
  standbys: Standby[], relays: Relay[],
};

type List = 'cameras' | 'nodes' | 'outputs' | 'machines';
type Item = {name: string, online?: boolean, host?: string, address?: string};
type Cell = string | Node;
