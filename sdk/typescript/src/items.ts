/** Iteration over a paged list. */

export interface Page<T> {
  items: T[];
  next_cursor: string | null;
  is_final?: boolean;
}

/** A generator reports its end after an error. This one reads the failed page again at the next call. */
export function iterateItems<T>(fetchPage: (cursor: string | null) => Promise<Page<T>>): AsyncGenerator<T> {
  async function* readResults(): AsyncGenerator<{ item: T } | { error: unknown }> {
    let page: Page<T> | undefined;
    while (!page || page.next_cursor) {
      try {
        page = await fetchPage(page?.next_cursor ?? null);
      } catch (error) {
        yield { error };
        continue;
      }
      for (const item of page.items) yield { item };
    }
  }

  const generator = readResults();
  const nextResult = generator.next.bind(generator);
  // `return`, `throw` and the iterator helpers remain those of the generator.
  return Object.assign(generator as AsyncGenerator<unknown>, {
    async next(): Promise<IteratorResult<T>> {
      const result = await nextResult();
      if (result.done) return result;
      if ("error" in result.value) throw result.value.error;
      return { value: result.value.item, done: false };
    },
  }) as AsyncGenerator<T>;
}
