import { useSyncStatus, useView } from "@lineal/client/react";
import { randomUUID } from "expo-crypto";
import { Suspense, use, useState } from "react";
import { Alert, Button, FlatList, StyleSheet, Text, TextInput, View } from "react-native";
import { type CrewStore, getStore, JOBS_BY_TIME } from "./store";

const PAGE_LENGTH = 50;

export function App() {
  return (
    <View style={styles.screen}>
      <Suspense fallback={<Text>Opening…</Text>}>
        <JobList />
      </Suspense>
    </View>
  );
}

async function commitEvent(store: CrewStore, event: Parameters<CrewStore["commit"]>[0]): Promise<void> {
  try {
    const { kind, reason } = await (await store.commit(event)).wait();
    if (kind !== "confirmed") Alert.alert("Not applied", reason);
  } catch (error) {
    Alert.alert("Not confirmed", String(error));
  }
}

function JobList() {
  const store = use(getStore());
  const [title, setTitle] = useState("");
  const [limit, setLimit] = useState(PAGE_LENGTH);
  const entries = useView(store, (view) => view.scanIndex(JOBS_BY_TIME, [], { limit, reverse: true }), [limit]);
  const { state, pendingCount } = useSyncStatus(store);

  function addJob(): void {
    if (!title.trim()) return;
    const data = { id: randomUUID(), title: title.trim(), createdAt: Date.now() };
    setTitle("");
    commitEvent(store, { type: "job_created", data, conflictKeys: [`job/${data.id}`] });
  }

  function claimJob(id: string): void {
    commitEvent(store, { type: "job_claimed", data: { id, by: store.clientId }, conflictKeys: [`job/${id}`] });
  }

  return (
    <>
      <Text>
        {state}, {pendingCount} pending
      </Text>
      <TextInput
        style={styles.input}
        placeholder="New job"
        value={title}
        onChangeText={setTitle}
        onSubmitEditing={addJob}
      />
      <FlatList
        data={entries}
        keyExtractor={([key]) => key}
        onEndReached={() => setLimit(entries.length + PAGE_LENGTH)}
        renderItem={({ item: [, job] }) => (
          <View style={styles.row}>
            <Text style={styles.title}>{job.title}</Text>
            {job.owner === null ? (
              <Button title="Claim" onPress={() => claimJob(job.id)} />
            ) : (
              <Text>{job.owner === store.clientId ? "Yours" : "Taken"}</Text>
            )}
          </View>
        )}
      />
    </>
  );
}

const styles = StyleSheet.create({
  screen: { flex: 1, gap: 12, padding: 16, paddingTop: 64 },
  input: { borderWidth: 1, borderRadius: 6, padding: 8 },
  row: { flexDirection: "row", alignItems: "center", minHeight: 48 },
  title: { flex: 1 },
});
