package io.roundpack.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class WorkBudgetTest {
    @Test
    void aSliceIsOverrunOnceItsTaskHasUsedTwiceItsLimit() {
        WorkBudget slice = new WorkBudget(WorkBudget.UNITS_PER_SECOND).createSlice(10);

        slice.charge(2 * WorkBudget.UNITS_PER_SECOND - 1);
        assertThat(slice.isOverrun()).isFalse();

        slice.charge(1);
        assertThat(slice.isOverrun()).isTrue();
    }

    @Test
    void aTimeoutExhaustsTheBudgetAndItsSlices() {
        AtomicBoolean isTimedOut = new AtomicBoolean();
        WorkBudget budget = new WorkBudget(100, isTimedOut::get);
        WorkBudget slice = budget.createSlice(10);
        assertThat(slice.getRemaining()).isEqualTo(10);

        isTimedOut.set(true);

        assertThat(budget.isExhausted()).isTrue();
        assertThat(slice.isExhausted()).isTrue();
        assertThat(slice.getRemaining()).isZero();
    }
}
