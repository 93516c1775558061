// Prints the number of the app's events in the log. The app's own thread is blocked for too long to read them.
let [afterSeq, ownCount] = [0, 0];
for (;;) {
  const { events } = await (await fetch(`${process.argv[2]}/v1/stores/notes/events?after_seq=${afterSeq}&limit=1000`)).json();
  if (events.length === 0) break;
  afterSeq = events.at(-1).seq;
  ownCount += events.filter(({ client_id }) => client_id === "a").length;
}
process.stdout.write(String(ownCount));
