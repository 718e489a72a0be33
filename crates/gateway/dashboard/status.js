// Says in words what is wrong with the network, and what puts it at risk.

import { formatCount, formatDuration, formatNumber } from "./elements.js";

/** The archiver stores blocks every few seconds. */
const MAX_ARCHIVE_LAG_MS = 30_000;
/** The list below the table of shards names all. */
const MAX_NAMED_VALIDATORS = 12;

/** @param {object} shard */
export const isArchiveLate = (shard) => shard.archive_lag_ms > MAX_ARCHIVE_LAG_MS;

/** @param {object[]} shards @param {(shard: object) => boolean} predicate */
function nameShards(shards, predicate) {
  const indexes = [...shards.keys()].filter((index) => predicate(shards[index]));
  return indexes.length > 0 && `${indexes.length > 1 ? "shards" : "shard"} ${indexes.join(", ")}`;
}

/** A waiting validator has no fault of its own. @param {object} validator */
export const isFaulty = ({ health }) => health !== "healthy" && health !== "waiting";

/** Returns a sentence for each state of the faulty validators, which names them. @param {object[]} shards */
function describeFaultyValidators(shards) {
  const faulty = shards
    .flatMap(({ validators }, shard) => validators.map(({ health }, index) => ({ health, id: `${shard}-${index}` })))
    .filter(isFaulty);
  return [...new Set(faulty.map(({ health }) => health))].map((health) => {
    const ids = faulty.filter((validator) => validator.health === health).map(({ id }) => id);
    const unnamed = ids.length > MAX_NAMED_VALIDATORS ? ` and ${ids.length - MAX_NAMED_VALIDATORS} more` : "";
    const names = ids.slice(0, MAX_NAMED_VALIDATORS).join(", ") + unnamed;
    return `${ids.length > 1 ? `Validators ${names} are` : `Validator ${names} is`} ${health.replace("_", " ")}.`;
  });
}

/** @param {object} shard @param {number} index */
function describeMissingQuorum({ validators }, index) {
  const answering = validators.filter((validator) => validator.lag_blocks !== null);
  const readyCount = answering.filter((validator) => validator.is_ready).length;
  const quorum = (2 * validators.length + 1) / 3;
  if (readyCount >= quorum)
    return `Shard ${index} has ${readyCount} ready validators, but has not answered a read yet.`;
  const unready = answering.length >= quorum ? `, of which ${readyCount} are ready` : "";
  const count = `${answering.length} of ${validators.length} validators answer${unready}`;
  const effect = `Requests on its accounts time out or are refused${index === 0 ? ", and no bucket can move" : ""}.`;
  return `Shard ${index} has no quorum: ${count}, and it needs ${quorum}. ${effect}`;
}

/** Returns what keeps requests from settling, or makes the ledger wrong. @param {object} overview */
export function listProblems({ shards, conservation, connection_error }) {
  const problems = shards.flatMap((shard, index) => {
    if (shard.height === null) return describeMissingQuorum(shard, index);
    return shard.stalled_for_ms
      ? `Shard ${index} has had waiting requests and no new block for ${formatDuration(shard.stalled_for_ms)}.`
      : [];
  });
  if (connection_error) problems.push(`The gateway's last connection error: ${connection_error}`);
  if (conservation?.tickets.is_conserved === false) problems.unshift("Tickets are not conserved. Run mojave audit.");
  if (conservation?.money.is_conserved === false) problems.unshift("Money is not conserved. Run mojave audit.");
  return problems;
}

/** @param {object} traffic */
export const countAnswers = ({ results }) => results.reduce((sum, { count }) => sum + count, 0);

/** Returns a sentence on the requests that this gateway has refused or delayed, if any. @param {object} overview */
export function listDelays({ traffic }) {
  const refusals = traffic.results.filter(({ result }) => result === "refused");
  if (refusals.length === 0 && traffic.slow_count === 0) return [];
  const total = `${formatCount(countAnswers(traffic), "request")} in the last ${formatDuration(traffic.duration_ms)}`;
  const causes = refusals.map(({ cause, count }) => `${formatNumber(count)} ${cause}`).join(", ");
  const refused = `${formatNumber(countAnswers({ results: refusals }))}${causes && ` (${causes})`}`;
  return [`Of ${total}, this gateway refused ${refused}, and answered ${formatNumber(traffic.slow_count)} slowly.`];
}

/** Returns a sentence if the archive of a shard lacks blocks of unknown age. @param {object} overview */
export function listChecks({ shards }) {
  const names = nameShards(shards, (shard) => shard.archived_height !== null && !shard.is_archive_lag_exact);
  return names ? [`The gateway is checking how far the archive of ${names} is behind.`] : [];
}

/** Returns what needs an operator although requests settle. @param {object} overview */
export function listRisks({ shards }) {
  const hasFaults = (shard) => shard.height !== null && shard.spare_fault_count < (shard.validators.length - 1) / 3;
  const spareCounts = new Set(shards.filter(hasFaults).map((shard) => shard.spare_fault_count));
  const risks = [...spareCounts]
    .sort((left, right) => left - right)
    .map((count) => {
      const names = nameShards(shards, (shard) => hasFaults(shard) && shard.spare_fault_count === count);
      const effect = count > 0 ? `only ${formatCount(count, "further fault")}` : "no further fault";
      return `${names.replace("s", "S")} can take ${effect}.`;
    });
  risks.unshift(...describeFaultyValidators(shards));
  const lateNames = nameShards(shards, isArchiveLate);
  if (lateNames) {
    const lag = formatDuration(Math.max(...shards.map((shard) => shard.archive_lag_ms)));
    risks.push(`The archive lacks blocks of ${lateNames} from ${lag} ago. Check the archiver and its store.`);
  }
  return risks;
}
