"""Masked products that are mispriced."""

from .. import expect
from .marks import known_issue


@known_issue("P6: the accuracy check asks for further masked products, which the price leaves out")
def test_a_product_with_a_logarithm_sends_what_explain_says(shared):
    script = 'write(t(read("loans")[, 1]) %*% log(read("bureau")), "product")'
    with shared.analyst() as api:
        price = api.explain(script, {}).body["estimate"]["masked_bytes"]

    job = expect.completes(shared.run(script, {}, timeout=60)).job["id"]

    lines = [line for site in shared.sites for line in shared.boundary_log(site)]
    sent = sum(line["bytes"] for line in lines if line["kind"] == "masked" and line["job"] == job)
    assert sent <= 1.1 * price
