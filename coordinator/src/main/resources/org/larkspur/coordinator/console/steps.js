// Folds a plan's operators into steps: one for each line of the script and each side of the WAN.

export const SITES = 0;
export const WAN = 1;
export const CENTRE = 2;

const COLUMNS = { "push-down": SITES, "keep-remote": SITES, combine: WAN, central: CENTRE };

/** Steps in the script's order, each with its `row` and the shapes `received` from the centre, and their edges. */
export function stepsOf(operators) {
  const steps = new Map();
  const stepOf = new Map();
  for (const operator of operators) {
    const column = COLUMNS[operator.place];
    const key = `${operator.line} ${column}`;
    if (!steps.has(key)) steps.set(key, { key, line: operator.line, column, operators: [], received: new Set() });
    steps.get(key).operators.push(operator);
    stepOf.set(operator.id, steps.get(key));
  }

  const edges = new Map();
  for (const operator of operators) {
    const to = stepOf.get(operator.id);
    for (const input of operators.filter(({ id }) => operator.inputs.includes(id))) {
      const from = stepOf.get(input.id);
      if (from !== to) edges.set(`${from.key} ${to.key}`, { from, to });
      if (from.column !== SITES && to.column === SITES) to.received.add(input.shape);
    }
  }

  const lines = [...new Set(operators.map(({ line }) => line))].sort((one, other) => one - other);
  steps.forEach((step) => (step.row = lines.indexOf(step.line)));
  return { steps: [...steps.values()], edges: [...edges.values()], rows: lines.length };
}
