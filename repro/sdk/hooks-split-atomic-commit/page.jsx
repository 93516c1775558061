import { indexedDbStorage, openStore } from "@lineal/client";
import { useView } from "@lineal/client/react";
import { createRoot } from "react-dom/client";

function Balances({ store, accounts }) {
  const balances = useView(store, (view) => accounts.map((account) => view.get(account) ?? 0));
  return balances.map((balance, index) => <p key={index}>{balance}</p>);
}

globalThis.startApp = async (url, accountsByHook) => {
  const store = await openStore({
    storeId: "crew",
    storage: indexedDbStorage("crew"),
    server: { urls: [url] },
    reduce: (transaction, { data }) => transaction.set(data.account, (transaction.get(data.account) ?? 0) + data.amount),
  });
  const root = createRoot(document.body.appendChild(document.createElement("div")));
  root.render(accountsByHook.map((accounts, index) => <Balances key={index} store={store} accounts={accounts} />));
  await store.waitUntilSynced();
  const counts = { frameCount: 0, splitCount: 0 };
  const checkFrame = () => {
    const values = Array.from(document.querySelectorAll("p"), ({ textContent }) => Number(textContent));
    counts.frameCount++;
    if (values.length === 2 && values[0] + values[1] !== 0) counts.splitCount++;
    requestAnimationFrame(checkFrame);
  };
  checkFrame();
  for (const endTime = Date.now() + 5000; Date.now() < endTime; ) {
    await store.commitAtomic([
      { type: "booked", data: { account: "debit", amount: -5 } },
      { type: "booked", data: { account: "credit", amount: 5 } },
    ]);
  }
  return counts;
};
