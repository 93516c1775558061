// Commits an event on which the reducer fails to each of 16 stores, and prints the kinds of the outcomes.
import { parameters, printMessage, sdk } from "../support/device.js";

const kinds = [];
for (let index = 0; index < 16; index++) {
  const reduce = () => {
    throw new Error("constraint failed");
  };
  const store = await sdk.openStore({ storeId: `crew-${index}`, storage: sdk.memoryStorage(), server: { urls: [parameters.url] }, reduce });
  kinds.push((await (await store.commit({ type: "edit", data: 1 })).wait()).kind);
  await store.close();
}
printMessage("result", { kinds });
