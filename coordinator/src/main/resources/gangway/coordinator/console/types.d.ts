// The replies of ConsoleResource. Each interface mirrors the Java record of the same name.

export interface Identity {
  userName: string;
  team: string;
  isAdministrator: boolean;
}

export interface Team {
  name: string;
  isPaused: boolean;
  settings: {
    threadLimit: number;
    weight: number;
    maxRunTimeMillis: number;
    maxQueuedCount: number;
    queueOrder: "FIFO" | "BACKFILL" | "FAIR";
  };
}

export interface TeamUsage {
  succeededCount: number;
  failedCount: number;
  cancelledCount: number;
  waitMillis: number;
  waitBucketCounts: number[];
  cpuMillis: number;
  reservedThreadMillis: number;
}

export interface TeamActivity {
  status: { team: Team; queuedCount: number; runningCount: number };
  reservedThreads: number;
  headSubmittedAtMillis: number;
  emptyQueueMillis: number | null;
  usage: TeamUsage;
}

export interface NodeStatus {
  name: string;
  role: string;
  state: string;
  isLeader: boolean;
  address: string;
  rack?: string | null;
}

export interface WorkerLoad {
  index: number;
  name: string;
  host: string;
  threadCapacity: number;
  hasReplied: boolean;
  reservedThreads: number;
  runningThreads: number;
  queryCount: number;
  reservedMemoryBytes: number;
  temporaryFileBytes: number;
  violationCount: number;
}

export interface TeamThreads {
  team: string;
  reserved: number[];
  running: number[];
}

export interface TableHealth {
  name: string;
  shardCount: number;
  degradedShardCount: number;
  unavailableShardCount: number;
  lowDiversityShardCount: number;
  minReplicaCount: number;
  rowCount: number;
  byteCount: number;
  hotKeyCount: number;
}

export interface ClusterOverview {
  timeMillis: number;
  teams: TeamActivity[];
  nodes: NodeStatus[];
  workers: WorkerLoad[];
  threads: TeamThreads[];
  tables: TableHealth[];
}

export interface Activity {
  queuedCount: number;
  runningCount: number;
  longestWaitMillis: number;
  admittedCount: number;
  waitMillis: number;
  finishedCount: number;
}

export interface Point {
  startMillis: number;
  endMillis: number;
  activity: Activity;
}

export interface StageProgress {
  stageId: number;
  phase: number;
  taskCount: number;
  runningTaskCount: number;
  finishedTaskCount: number;
  scannedRowCount: number;
  outputRowCount: number;
  outputBytes: number;
  spilledBytes: number;
  cpuNanos: number;
  longestTaskNanos: number;
}

export interface QueryProfile {
  planLines: string[];
  vector: { runs: { firstWorker: number; workerCount: number; threadCount: number }[] };
  stages: StageProgress[];
}

/** A ticket as in the public HTTP API. */
export interface Ticket {
  ticket_id: number;
  team: string;
  user_name: string;
  application_name: string;
  state: string;
  position: number | null;
  blocked_reason: string | null;
  blocked_by_ticket_id: number | null;
  attempt: number;
  coordinator: string | null;
  worker_count: number;
  reserved_threads: number;
  submitted_at: string;
  admitted_at: string | null;
  finished_at: string | null;
  run_ms: number;
  wait_ms: number;
  priority: string;
  expected_start_at: string | null;
  expected_finish_at: string | null;
  progress: number | null;
  cpu_ms: number;
  sql: string;
  error: { sqlstate: string; message: string } | null;
}

/** One route of the console. */
export interface Page {
  title: string;
  element: HTMLElement;
  refresh(): Promise<void>;
}

/** A child of an element. A string becomes a text node, and `false` or `null` is skipped. */
export type Child = Node | string | false | null;

export interface Column<Row> {
  title: string;
  className?: string;
  render(row: Row): Child | Child[];
}

/** A row of a query's result by column name. NULL is the empty string. */
export type ResultRow = Record<string, string>;
